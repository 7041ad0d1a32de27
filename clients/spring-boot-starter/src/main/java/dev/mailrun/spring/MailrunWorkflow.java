package dev.mailrun.spring;

import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.springframework.stereotype.Component;

/**
 * Marks a component that implements {@link Workflow}, so that the application's worker hosts it.
 * The input type is the first type argument of {@code Workflow}. For settings that this annotation
 * lacks, declare a {@link WorkflowDefinition} bean instead.
 */
@Documented
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@Component
public @interface MailrunWorkflow {
  /** The name by which clients start the workflow. */
  String name();

  /** The workflow that receives a closed run's unread events. By default they are dead letters. */
  String forwardUnreadTo() default "";

  /** The names of the events that are discarded if they are unread when a run closes. */
  String[] discardUnread() default {};

  /** See {@link WorkflowDefinition#parkOnFailure}. */
  boolean parkOnFailure() default false;
}
