/** The API that workflow code is written against. Start with {@link WorkflowContext}. */
package dev.mailrun.sdk.workflow;
