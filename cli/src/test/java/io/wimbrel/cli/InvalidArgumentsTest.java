package io.wimbrel.cli;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InvalidArgumentsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cluster start --data-dir pom.xml    | --data-dir must be a directory, but was the file pom.xml
          bench policy --output-dir pom.xml   | --output-dir must be a directory
          bench failover --rounds 0           | --rounds must be from 1 to 1000, but was 0
          gc --grace-s 999                    | --grace-s must be from 0 to 600, but was 999
          repair limit NaN                    | MIB_PER_S must be from 0 to 1000000000, but was NaN
          metadata retire control-1           | (HOST:PORT): address must be HOST:PORT
          metadata add control-1@east         | address must be HOST:PORT, but was 'control-1'
          fault hosts_recover --count 3       | only --hosts applies to hosts_recover
          """)
  void namesInvalidArgument(String command, String expectedMessage) {
    CommandResult.runCommand(List.of(command.split(" "))).assertFailure(2, expectedMessage);
  }
}
