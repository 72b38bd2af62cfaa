package io.wimbrel.gateway;

import static io.wimbrel.gateway.GatewayFixture.BUCKET;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestDocumentTest {
  @AutoClose private final GatewayFixture gateway = new GatewayFixture(640);

  @ParameterizedTest
  @CsvSource({
    "NotImplemented,<Delete><Object><Key>a<Unknown>b</Unknown>c</Key></Object></Delete>",
    "NotImplemented,<Delete><Quiet><Unknown/></Quiet><Object><Key>ac</Key></Object></Delete>",
    "MalformedXML,<Delete><Object><Key>ac</Key><Key>b</Key></Object></Delete>",
    "MalformedXML,<Delete><Object>directory/<Key>ac</Key></Object></Delete>",
    "MalformedXML,<Delete><Object><Key>ac</Key></Object></Delete><Delete/>"
  })
  void deletesNothingIfPartOfDocumentWouldBeIgnored(String expectedCode, String document)
      throws IOException {
    gateway.putObject("ac", new byte[1]);
    assertThat(sendDeletion(document)).contains("<Code>" + expectedCode + "</Code>");
    assertThat(gateway.listKeys()).containsExactly("ac");
  }

  @Test
  void acceptsCommentsWhitespaceAndCharacterData() throws IOException {
    gateway.putObject("a<c", new byte[1]);
    assertThat(
            sendDeletion(
                "\uFEFF<?xml version='1.0'?>\r\n<!-- a -->\r\n<Delete>\r\n <Object><Key>a<![CDATA[<]]>c</Key></Object>\r\n</Delete>\r\n"))
        .startsWith("HTTP/1.1 200");
    assertThat(gateway.listKeys()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<a/>",
        "<?a?>",
        "<a b='' c='' d='' e='' f='' g='' h='' i='' j='' k='' l='' m='' n='' o='' p=''/>"
      })
  void stopsParsingAtNodeLimit(String node) throws IOException {
    assertThat(sendDeletion("<Delete>" + node.repeat(8_000_000 / node.length()) + "</Delete>"))
        .contains("more than 120000 elements");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "200|Range|a,b",
        "501|Range|bytes=0-0, 2-2",
        "412|If-Unmodified-Since|Mon, 01 Jan 1900 00:00:00 GMT",
        "200|If-Unmodified-Since|yesterday"
      })
  void ignoresOnlyMalformedHeaders(int expectedStatus, String name, String value)
      throws IOException {
    gateway.putObject("key", new byte[3]);
    try (var request =
        new RawRequest(gateway.endpoint, "GET", BUCKET, "key", Map.of(name, value))) {
      assertThat(request.readHeaders()).startsWith("HTTP/1.1 " + expectedStatus);
    }
  }

  @Test
  void accountsForKeysUntilShardHasAnswered() throws IOException {
    var reservedBytes = new AtomicLong();
    gateway.namespace.requestInterceptor = _ -> reservedBytes.set(gateway.store.getReservedBytes());
    String objects = ("<Object><Key>" + "k".repeat(1000) + "</Key></Object>").repeat(1000);

    assertThat(sendDeletion("<Delete><Quiet>true</Quiet>" + objects + "</Delete>"))
        .startsWith("HTTP/1.1 200");

    assertThat(reservedBytes).hasValueGreaterThan(objects.length());
  }

  @Test
  void acceptsPrefixesButLimitsNamespaceDeclarations() throws IOException {
    gateway.putObject("key", new byte[1]);
    String document = "<s:Delete xmlns:s='s3'%s><s:Object><s:Key>key</s:Key></s:Object></s:Delete>";
    String declarations =
        IntStream.range(0, 100)
            .mapToObj(index -> " xmlns:a" + index + "='b'")
            .collect(Collectors.joining());

    assertThat(sendDeletion(document.replace("%s", declarations))).contains("MalformedXML");
    assertThat(sendDeletion(document.replace("%s", ""))).startsWith("HTTP/1.1 200");
    assertThat(gateway.listKeys()).isEmpty();
  }

  private String sendDeletion(String document) throws IOException {
    byte[] body = document.getBytes(UTF_8);
    try (var request =
        new RawRequest(
            gateway.endpoint,
            "POST",
            BUCKET,
            "?delete",
            Map.of("Content-Length", Integer.toString(body.length)))) {
      request.sendBody(body);
      return request.readResponse();
    }
  }
}
