package io.wimbrel.protocol.cluster;

import io.wimbrel.protocol.v1.FileInfo;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** S3 version ids: FileInfo.version in hexadecimal, or "null" if it was saved unversioned. */
public final class VersionIds {
  public static final String NULL_ID = "null";

  /** Joins a key and a version id in reports, as in the source of an S3 copy. */
  public static final String PATH_SEPARATOR = "?versionId=";

  private static final Pattern VALID_ID = Pattern.compile(NULL_ID + "|[0-6][0-9a-f]{15}");

  private VersionIds() {}

  public static String formatId(FileInfo file) {
    return file.getVersioned() ? HexFormat.of().toHexDigits(file.getVersion()) : NULL_ID;
  }

  public static boolean isValid(String versionId) {
    return VALID_ID.matcher(versionId).matches();
  }

  /** Returns the FileInfo.version of a valid id other than NULL_ID. */
  public static long parseVersion(String versionId) {
    return HexFormat.fromHexDigitsToLong(versionId);
  }
}
