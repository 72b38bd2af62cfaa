package io.wimbrel.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestParsingTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "text",
        "<Other/>",
        "<Delete>",
        "<Delete><a></b></Delete>",
        "<!DOCTYPE Delete [<!ENTITY name 'value'>]><Delete>&name;</Delete>",
        "<Delete><a><a><a><a><a><a><a><a/></a></a></a></a></a></a></a></Delete>"
      })
  void rejectsMalformedDocument(String document) {
    assertThatThrownBy(() -> XmlElement.parseDocument(document.getBytes(UTF_8), "Delete"))
        .hasFieldOrPropertyWithValue("error", S3Error.MALFORMED_XML);
  }

  @ParameterizedTest
  @CsvSource({
    "bytes=0000000000000000000002-0000000000000000000005,2,4",
    "bytes=-0000000000000000000003,7,3",
    "bytes=0-9223372036854775807,0,10",
    "bytes=1-99999999999999999999999,1,9"
  })
  void resolvesRangeWithLongBounds(String header, long expectedOffset, long expectedLength) {
    assertThat(RangeHeader.parseHeader(header).orElseThrow().resolveRange(10))
        .isEqualTo(new ByteRange(expectedOffset, expectedLength));
  }

  @Test
  void readsDocumentWithByteOrderMarkReferencesAndCdata() {
    String document =
        "\uFEFF<?xml version='1.0'?>\r\n<Delete><Key> a&#13;&amp;<![CDATA[<b>]]></Key></Delete>";

    assertThat(XmlElement.parseDocument(document.getBytes(UTF_8), "Delete").getText("Key"))
        .isEqualTo(" a\r&<b>");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%", "%4", "%zz", "%FF", "%C0%AF", "%ED%A0%80"})
  void rejectsMalformedPercentEncoding(String path) {
    assertThatThrownBy(() -> PercentEncoding.decodePath(path))
        .hasFieldOrPropertyWithValue("error", S3Error.INVALID_URI);
  }
}
