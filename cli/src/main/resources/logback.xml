<configuration>
  <statusListener class="ch.qos.logback.core.status.NopStatusListener"/>
  <appender name="text" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSXXX} %level [%thread] %logger{0} %replace(%msg){'\p{Cntrl}', ' '}%n</pattern>
    </encoder>
  </appender>
  <appender name="json" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder class="ch.qos.logback.classic.encoder.JsonEncoder">
      <withFormattedMessage>true</withFormattedMessage>
      <withContext>false</withContext>
    </encoder>
  </appender>
  <logger name="io.wimbrel" level="${WIMBREL_LOG_LEVEL:-${wimbrel.log.level:-INFO}}"/>
  <root level="WARN"><appender-ref ref="${WIMBREL_LOG_FORMAT:-text}"/></root>
</configuration>
