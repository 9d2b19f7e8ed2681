/**
 * Schema-change jobs: their submission by any node, and their execution by the metadata leader.
 * Everything that the leader does for a step can be repeated, so its successor resumes the job from
 * the replicated state alone.
 */
package io.kindb.control.job;
