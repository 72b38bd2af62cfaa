package io.wimbrel.admin.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.v1.DailyUsage;
import io.wimbrel.protocol.v1.UsagePage;
import io.wimbrel.protocol.v1.UsageRequest;
import java.io.IOException;
import java.io.StringWriter;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BillingReportTest {
  @ParameterizedTest
  @ValueSource(strings = {"=1+1", "+1", "-1", "@SUM(A1)", "\t=1", " =1", "\r=1"})
  void escapesFormulaInCsvOnly(String provider) throws IOException {
    assertThat(parseProviders(createReport(provider))).containsExactly("'" + provider);
    assertThat(
            Json.MAPPER
                .readTree(writeExport(createReport(provider).exportJson()))
                .at("/0/provider")
                .asString())
        .isEqualTo(provider);
  }

  @Test
  void keepsOtherText() throws IOException {
    String[] providers = {"", "é,\"=1\"\n", "[::1]:80"};
    assertThat(parseProviders(createReport(providers))).containsExactly(providers);
    assertThat(Json.MAPPER.readTree(writeExport(createReport(providers).exportJson()))).hasSize(3);
    assertThat(writeExport(createReport().exportJson())).isEqualTo("[]\n");
  }

  @Test
  void continuesAfterEachPage() {
    List<DailyUsage> rows =
        IntStream.range(0, 6)
            .mapToObj(
                index -> DailyUsage.newBuilder().setEpochDay(index / 3).setId(index % 3).build())
            .toList();
    var iterator =
        BillingQuery.iterateShard(
            UsageRequest.getDefaultInstance(),
            request -> {
              List<DailyUsage> page =
                  rows.stream()
                      .skip(3L * request.getFirstDay() + request.getFirstId())
                      .limit(2)
                      .toList();
              return UsagePage.newBuilder().addAllRows(page).setTruncated(page.size() == 2).build();
            });
    assertThat(iterator).toIterable().containsExactlyElementsOf(rows);
  }

  @Test
  void startsPeriodWithMonthOfLastDay() {
    assertThat(LocalDate.ofEpochDay(BillingPeriod.parsePeriod("", "2027-02-28", false).firstDay()))
        .isEqualTo("2027-02-01");
  }

  @ParameterizedTest
  @CsvSource({
    "2027-02-30, 2027-03-01, from must be a date",
    "2027-02-02, 2027-02-01, from must not be after to",
    "1969-12-31, 2027-02-01, the year of from",
    "2027-02-01, +999999999-01-01, the year of to"
  })
  void rejectsInvalidPeriod(String from, String to, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> BillingPeriod.parsePeriod(from, to, false))
        .withMessageContaining(expectedMessage);
  }

  private static BillingReport createReport(String... providers) {
    return new BillingReport(
        List.of(
            new BillingReport.Column("host_id", DailyUsage::getId),
            new BillingReport.Column("provider", DailyUsage::getProvider)),
        Stream.of(providers)
            .map(provider -> DailyUsage.newBuilder().setProvider(provider).build())
            .iterator());
  }

  private static List<String> parseProviders(BillingReport report) throws IOException {
    try (var rows = CSVParser.parse(writeExport(report.exportCsv()), CSVFormat.RFC4180)) {
      return rows.stream().skip(1).map(row -> row.get(1)).toList();
    }
  }

  private static String writeExport(Export export) throws IOException {
    var output = new StringWriter();
    export.writer().writeRows(output);
    return output.toString();
  }
}
