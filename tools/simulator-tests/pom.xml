<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.mailrun</groupId>
    <artifactId>mailrun-parent</artifactId>
    <version>0.5.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>mailrun-simulator-tests</artifactId>
  <description>The simulator's tests, in a module of their own so that the CLI's tests run beside them</description>
  <properties>
    <jacoco.version>0.8.16</jacoco.version>
  </properties>
  <dependencies>
    <dependency>
      <groupId>dev.mailrun</groupId>
      <artifactId>mailrun-simulator</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.jacoco</groupId>
      <artifactId>org.jacoco.agent</artifactId>
      <version>${jacoco.version}</version>
      <classifier>runtime</classifier>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.jacoco</groupId>
      <artifactId>org.jacoco.core</artifactId>
      <version>${jacoco.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.mailrun</groupId>
      <artifactId>mailrun-test-support</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <groupId>org.jacoco</groupId>
        <artifactId>jacoco-maven-plugin</artifactId>
        <version>${jacoco.version}</version>
        <executions>
          <execution>
            <goals>
              <goal>prepare-agent</goal>
            </goals>
            <configuration>
              <propertyName>coverage.agent</propertyName>
              <includes>dev.mailrun.*</includes>
              <excludes>dev.mailrun.protocol.*:dev.mailrun.simulator.*</excludes>
              <output>none</output>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- With a nice value of 15, simulations leave the CPU to the tests that have time limits. -->
          <argLine>${test.jvm.options} -Xmx4g -XX:+UseParallelGC -XX:ThreadPriorityPolicy=1 -XX:JavaPriority5_To_OSPriority=15 -XX:JavaPriority9_To_OSPriority=15 @{coverage.agent}</argLine>
          <forkCount>0.25C</forkCount>
          <!-- SimulationTest takes longest, and is then among the first to start. -->
          <runOrder>alphabetical</runOrder>
          <!-- Earlier tests would initialize classes, which changes the coverage of the seeds. -->
          <reuseForks>false</reuseForks>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
