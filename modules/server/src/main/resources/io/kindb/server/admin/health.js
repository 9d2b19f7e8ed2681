import { findRootBlockerId, listOldStatements } from './activity.js';

export const CASCADE_DEADLINE_MILLIS = 60_000;

const MAX_PROBLEM_COUNT = 6;
const LONG_WAIT_MILLIS = 5000;
const SLOW_LOOP_DELAY_MICROS = 10_000;
const SLOW_P99_MILLIS = 1000;
const WARNING_ERROR_SHARE = 0.05;
const FAILING_ERROR_SHARE = 0.5;

/** Below this rate, a few statements of one person would set the banner. */
const MIN_STATEMENTS_PER_SECOND = 2;

export function hasSlowLoop({ resources }) {
  return resources !== null && resources.loopDelayMicros >= SLOW_LOOP_DELAY_MICROS;
}

/** A statement that fails before it runs is counted only as an error. */
function computeErrorShare({ samples }) {
  const sample = samples?.at(-1);
  return sample && sample.errorsPerSecond >= MIN_STATEMENTS_PER_SECOND
    ? sample.errorsPerSecond / Math.max(sample.errorsPerSecond, sample.statementsPerSecond)
    : 0;
}

function describeErrors(status) {
  return `${Math.round(100 * computeErrorShare(status))}% of the statements fail`;
}

export function formatCount(count, noun) {
  return `${count.toLocaleString()} ${noun}${count === 1 ? '' : 's'}`;
}

/** Lists what makes requests fail or breaks a promise. */
function listFailures(status) {
  const { partitions, cascades } = status;
  const unavailableCount = partitions.filter((partition) => partition.state === 'unavailable').length;
  const overdueCount = (cascades ?? []).filter((cascade) => cascade.ageMillis > CASCADE_DEADLINE_MILLIS).length;
  return [
    unavailableCount > 0 && `${formatCount(unavailableCount, 'partition')} without a leader`,
    overdueCount > 0 && `${formatCount(overdueCount, 'cascade')} older than 60 s`,
    computeErrorShare(status) >= FAILING_ERROR_SHARE && describeErrors(status),
  ].filter(Boolean);
}

function describeReplicas({ nodes, partitions, underReplicatedIds, deadNodeTimeoutSeconds, pendingMoveCount }) {
  const answeringIds = new Set(nodes.filter((node) => node.catalogVersion > 0).map((node) => node.nodeId));
  const copyCount = Math.min(...partitions.map(({ replicaNodeIds }) => replicaNodeIds.filter((id) => answeringIds.has(id)).length));
  let repair = `repair starts once a node has been silent for ${deadNodeTimeoutSeconds} s`;
  if (copyCount >= answeringIds.size) {
    repair = 'repair needs another node';
  } else if (pendingMoveCount > 0 || partitions.some((partition) => partition.state === 'moving')) {
    repair = 'replicas are moving';
  }
  return `${formatCount(underReplicatedIds.length, 'partition')} with too few replicas (at least ${copyCount} left, ${repair})`;
}

function listLoadWarnings(status) {
  const { load, samples } = status;
  const waiters = listOldStatements(load, LONG_WAIT_MILLIS).filter((session) => session.blockerProcessIds.length > 0);
  const errorShare = computeErrorShare(status);
  const sample = samples?.at(-1);
  return [
    waiters.length > 0
      && `${formatCount(waiters.length, 'statement')} blocked for over 5 s, the oldest by pid ${findRootBlockerId(waiters[0], load)}`,
    errorShare >= WARNING_ERROR_SHARE && errorShare < FAILING_ERROR_SHARE && describeErrors(status),
    sample?.statementsPerSecond >= MIN_STATEMENTS_PER_SECOND && sample.p99Millis >= SLOW_P99_MILLIS && 'p99 is above 1 s',
  ];
}

function listWarnings(status) {
  const { nodes, underReplicatedIds, cascades, schemaChanges, placementWarnings, backup } = status;
  return [
    ...listLoadWarnings(status),
    underReplicatedIds.length > 0 && describeReplicas(status),
    ...placementWarnings,
    backup?.running && backup.problem && `backup: ${backup.problem}`,
    ...nodes.filter((node) => node.state === 'unreachable').map((node) => `node ${node.nodeId} does not answer`),
    ...nodes.flatMap((node) => node.problems.map((problem) => `node ${node.nodeId}: ${problem}`)),
    ...nodes.filter((node) => node.problems.length === 0 && hasSlowLoop(node)).map((node) => `node ${node.nodeId} lacks CPU time`),
    cascades === null && 'a partition did not list its cascades',
    schemaChanges === null && 'the metadata group does not answer',
  ].filter(Boolean);
}

function summarizeProblems(problems) {
  const omittedCount = problems.length - MAX_PROBLEM_COUNT;
  return [...problems.slice(0, MAX_PROBLEM_COUNT), ...(omittedCount > 0 ? [`and ${omittedCount} more`] : [])].join('; ');
}

/** Returns the class and the text of the page's banner. */
export function describeHealth(status) {
  const failures = listFailures(status);
  const problems = summarizeProblems([...failures, ...listWarnings(status)]);
  if (problems === '') {
    const gateways = status.gatewayCount > 0 ? ` Gateways: ${status.gatewayCount}.` : '';
    return { level: 'healthy', text: `Healthy: every node answers, every partition has a leader and all its replicas, and no statement is blocked for long.${gateways}` };
  }
  return failures.length > 0
    ? { level: 'error', text: `Failing: ${problems}.` }
    : { level: 'warning', text: `Serving, but degraded: ${problems}.` };
}
