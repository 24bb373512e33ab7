<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.driftpost</groupId>
    <artifactId>driftpost-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>driftpost-host</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.driftpost</groupId>
      <artifactId>driftpost-core</artifactId>
    </dependency>
  </dependencies>
</project>
