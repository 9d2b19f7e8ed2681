package io.kindb.cli;

import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.FetchType;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.ManyToOne;
import jakarta.persistence.Table;
import jakarta.persistence.Version;
import java.time.Instant;
import org.hibernate.annotations.OnDelete;
import org.hibernate.annotations.OnDeleteAction;

/** The entities from which Hibernate generates its schema in {@link ClientCompatibilityTest}. */
final class HibernateEntities {
  enum Status {
    OPEN,
    DONE
  }

  @Entity(name = "Project")
  @Table(name = "projects")
  static class Project {
    @Id
    @GeneratedValue(strategy = GenerationType.IDENTITY)
    Long id;

    @Column(unique = true)
    String name;
  }

  @Entity(name = "Task")
  @Table(name = "tasks")
  static class Task {
    @Id @GeneratedValue Long id;
    @Version int version;
    Status status = Status.OPEN;
    Instant created = Instant.EPOCH;

    @ManyToOne(optional = false, fetch = FetchType.LAZY)
    @OnDelete(action = OnDeleteAction.CASCADE)
    Project project;
  }

  private HibernateEntities() {}

  static Project createProject(String name) {
    var project = new Project();
    project.name = name;
    return project;
  }

  static Task createTask(Project project) {
    var task = new Task();
    task.project = project;
    return task;
  }
}
