package io.wimbrel.codec;

import java.security.Provider;
import java.security.Security;
import java.util.zip.CRC32C;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Usage: CipherExperiment PROVIDER. Prints nanoseconds to encrypt / decrypt / checksum one frame. */
public final class CipherExperiment {
  public static void main(String[] arguments) throws Exception {
    Provider provider = switch (arguments[0]) {
      case "conscrypt" -> (Provider) Class.forName("org.conscrypt.OpenSSLProvider").getConstructor().newInstance();
      case "corretto" -> (Provider) Class.forName("com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider").getField("INSTANCE").get(null);
      default -> Security.getProvider("SunJCE");
    };
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding", provider);
    for (int call = 0; call < 400_000; call++) {
      byte[] content = new byte[call % 512 == 0 ? 65536 : call % 2 == 0 ? 184 : 1080];
      byte[] sealed = new byte[content.length + 33];
      sealed[6] = (byte) call;
      for (int operation = 0; operation < 3; operation++) runOperation(cipher, operation, content, sealed);
    }
    for (int length : new int[] {184, 4152, 65536}) {
      byte[] content = new byte[length];
      byte[] sealed = new byte[length + 33];
      System.out.print(" " + length + ":");
      for (int operation = 0; operation < 3; operation++) {
        long startNanos = System.nanoTime();
        int callCount = 0;
        for (; callCount % 64 != 0 || System.nanoTime() - startNanos < 300_000_000; callCount++) {
          runOperation(cipher, operation, content, sealed);
        }
        System.out.print((System.nanoTime() - startNanos) / callCount + "/");
      }
    }
    System.out.println();
  }

  private static final boolean DIRECT = Boolean.getBoolean("direct");
  private static final java.nio.ByteBuffer INPUT = java.nio.ByteBuffer.allocateDirect(66000).alignedSlice(64);
  private static final java.nio.ByteBuffer OUTPUT = java.nio.ByteBuffer.allocateDirect(66000).alignedSlice(64);
  private static final SecretKeySpec KEY = new SecretKeySpec(new byte[32], "AES");

  private static void runOperation(Cipher cipher, int operation, byte[] content, byte[] sealed) throws Exception {
    if (operation == 2) {
      var checksum = new CRC32C();
      checksum.update(content);
      content[0] = (byte) checksum.getValue();
      return;
    }
    sealed[5] += (byte) (1 - operation);
    cipher.init(operation == 0 ? Cipher.ENCRYPT_MODE : Cipher.DECRYPT_MODE, KEY, new GCMParameterSpec(128, sealed, 5, 12));
    cipher.updateAAD(new byte[21]);
    if (DIRECT) {
      byte[] source = operation == 0 ? content : sealed;
      int offset = 17 * operation;
      int count = cipher.doFinal(INPUT.clear().put(source, offset, source.length - offset).flip(), OUTPUT.clear());
      OUTPUT.get(0, operation == 0 ? sealed : content, 17 - offset, count);
    } else if (operation == 0) {
      cipher.doFinal(content, 0, content.length, sealed, 17);
    } else {
      cipher.doFinal(sealed, 17, content.length + 16, content, 0);
    }
  }
}
