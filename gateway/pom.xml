<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.wimbrel</groupId>
    <artifactId>wimbrel-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>wimbrel-gateway</artifactId>
  <dependencies>
    <dependency>
      <groupId>io.wimbrel</groupId>
      <artifactId>wimbrel-transfer</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.eclipse.jetty</groupId>
      <artifactId>jetty-server</artifactId>
    </dependency>
    <dependency>
      <groupId>software.amazon.awssdk</groupId>
      <artifactId>s3</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
