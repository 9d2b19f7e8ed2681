<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kindb</groupId>
    <artifactId>kindb</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>kindb-simulator</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.kindb</groupId>
      <artifactId>kindb-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.kindb</groupId>
      <artifactId>kindb-simulator-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.postgresql</groupId>
      <artifactId>postgresql</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.kindb</groupId>
      <artifactId>kindb-test-postgres</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- A simulated cluster uses one thread, so one test class runs for every four cores. -->
          <forkCount>0.25C</forkCount>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
