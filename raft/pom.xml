<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.wimbrel</groupId>
    <artifactId>wimbrel-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>wimbrel-raft</artifactId>
  <dependencies>
    <dependency>
      <groupId>io.wimbrel</groupId>
      <artifactId>wimbrel-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.alipay.sofa</groupId>
      <artifactId>jraft-core</artifactId>
    </dependency>
    <dependency>
      <groupId>org.rocksdb</groupId>
      <artifactId>rocksdbjni</artifactId>
      <classifier>linux64</classifier>
    </dependency>
  </dependencies>
</project>
