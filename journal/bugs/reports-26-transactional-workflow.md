# `@Transactional` on a workflow rolled back recorded steps

Found by an independent tester, a model, at d1846202 (reports/26). Promise: `STEPS`.

Status: fixed

## How it showed

A step inserted a row and was recorded. The next wait rolled the transaction of the handler back, and no replay repeated the step.

## Cause

A plain step runs on the thread of its handler, and so joins that transaction. The starter accepted any advice.

## Fix

`TransactionGuard` fails the start if `run` has a transaction attribute. As the outermost interceptor it also fails an attempt, before the step executes, in any other open transaction, such as that of a `TransactionTemplate` or of a service that is given the context. Suspending the transaction around each step was the alternative, but needs to know its transaction manager.

## Test

`TransactionGuardTest`.

## Cost

An application with such a workflow no longer starts.
