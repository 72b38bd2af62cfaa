package io.wimbrel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An invalid document about versions, locks or lifecycle rules gets an error that names the cause.
 */
class VersionDocumentTest {
  @AutoClose private final GatewayFixture gateway = new GatewayFixture(640);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          InvalidRequest  | at least one action | <Prefix>a</Prefix>
          InvalidArgument | Days must be from 1 | <Expiration><Days>0</Days></Expiration>
          InvalidArgument | midnight            | <Expiration><Date>2030-01-01T01:00:00Z</Date></Expiration>
          MalformedXML    | only one of         | <Expiration><Days>1</Days><Date>2030-01-01T00:00:00Z</Date></Expiration>
          MalformedXML    | both Prefix         | <Prefix>a</Prefix><Filter><Prefix>b</Prefix></Filter>
          NotImplemented  | element And         | <Filter><Prefix>a</Prefix><And><Prefix>b</Prefix></And></Filter>
          NotImplemented  | element Tag         | <Filter><Tag/></Filter><Expiration><Days>1</Days></Expiration>
          NotImplemented  | element Transition  | <Transition><Days>1</Days></Transition>
          """)
  void rejectsInvalidLifecycleRule(String expectedCode, String expectedText, String rule)
      throws IOException {
    assertThat(
            sendDocument(
                "?lifecycle",
                "LifecycleConfiguration",
                "<Rule><Status>Enabled</Status>" + rule + "</Rule>"))
        .contains(expectedCode, expectedText);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          MalformedXML    | Mode must be one of | compliance | 2999-01-01T00:00:00Z
          InvalidArgument | in the future       | COMPLIANCE | 2001-01-01T00:00:00Z
          InvalidArgument | a time such as      | COMPLIANCE | 2999-01-01
          InvalidArgument | the year of         | COMPLIANCE | +999999999-01-01T00:00:00Z
          """)
  void rejectsInvalidRetention(String expectedCode, String expectedText, String mode, String date)
      throws IOException {
    assertThat(
            sendDocument(
                "key?retention",
                "Retention",
                "<Mode>%s</Mode><RetainUntilDate>%s</RetainUntilDate>".formatted(mode, date)))
        .contains(expectedCode, expectedText);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          MalformedXML           | either Days or Years | <Days>1</Days><Years>1</Years>
          InvalidRetentionPeriod | from 1 to 100        | <Years>101</Years>
          NotImplemented         | feature level 4      | <Days>1</Days>
          """)
  void rejectsDefaultRetention(String expectedCode, String expectedText, String period)
      throws IOException {
    String rule =
        "<Rule><DefaultRetention><Mode>COMPLIANCE</Mode>" + period + "</DefaultRetention></Rule>";

    assertThat(
            sendDocument(
                "?object-lock",
                "ObjectLockConfiguration",
                "<ObjectLockEnabled>Enabled</ObjectLockEnabled>" + rule))
        .contains(expectedCode, expectedText);
  }

  private String sendDocument(String target, String rootName, String content) throws IOException {
    byte[] body = "<%s>%s</%s>".formatted(rootName, content, rootName).getBytes(UTF_8);
    try (var request =
        new RawRequest(
            gateway.endpoint,
            "PUT",
            GatewayFixture.BUCKET,
            target,
            Map.of("Content-Length", Integer.toString(body.length)))) {
      request.sendBody(body);
      return request.readResponse();
    }
  }
}
