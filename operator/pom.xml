<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.driftpost</groupId>
    <artifactId>driftpost-parent</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>driftpost-operator</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.driftpost</groupId>
      <artifactId>driftpost-host</artifactId>
    </dependency>
    <dependency>
      <groupId>de.siegmar</groupId>
      <artifactId>fastcsv</artifactId>
      <version>4.4.0</version>
    </dependency>
    <dependency>
      <groupId>org.locationtech.jts</groupId>
      <artifactId>jts-core</artifactId>
      <version>1.20.0</version>
    </dependency>
  </dependencies>
</project>
