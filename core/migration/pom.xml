<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.mailrun</groupId>
    <artifactId>mailrun-parent</artifactId>
    <version>0.5.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>mailrun-migration</artifactId>
  <description>Opens the files, records and log entries of earlier releases</description>
  <dependencies>
    <dependency>
      <groupId>dev.mailrun</groupId>
      <artifactId>mailrun-engine</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.mailrun</groupId>
      <artifactId>mailrun-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.mailrun</groupId>
      <artifactId>mailrun-engine</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.mailrun</groupId>
      <artifactId>mailrun-test-support</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
