export const CASCADE_DEADLINE_MILLIS = 60_000;

export function formatCount(count, noun) {
  return `${count.toLocaleString()} ${noun}${count === 1 ? '' : 's'}`;
}

/** Lists what makes requests fail or breaks a promise. */
function listFailures({ partitions, cascades }) {
  const unavailableCount = partitions.filter((partition) => partition.state === 'unavailable').length;
  const overdueCount = (cascades ?? []).filter((cascade) => cascade.ageMillis > CASCADE_DEADLINE_MILLIS).length;
  return [
    unavailableCount > 0 && `${formatCount(unavailableCount, 'partition')} without a leader`,
    overdueCount > 0 && `${formatCount(overdueCount, 'cascade')} older than 60 s`,
  ].filter(Boolean);
}

function listWarnings({ nodes, underReplicatedIds, cascades, schemaChanges }) {
  return [
    ...nodes.filter((node) => node.state === 'unreachable').map((node) => `node ${node.nodeId} does not answer`),
    ...nodes.flatMap((node) => node.problems.map((problem) => `node ${node.nodeId}: ${problem}`)),
    underReplicatedIds.length > 0 && `${formatCount(underReplicatedIds.length, 'partition')} with too few replicas`,
    cascades === null && 'a partition did not list its cascades',
    schemaChanges === null && 'the metadata group does not answer',
  ].filter(Boolean);
}

/** Returns the class and the text of the page's banner. */
export function describeHealth(status) {
  const failures = listFailures(status);
  const problems = [...failures, ...listWarnings(status)].join('; ');
  if (problems === '') {
    return { level: 'healthy', text: 'Healthy: every node answers, and every partition has a leader and all its replicas.' };
  }
  return failures.length > 0
    ? { level: 'error', text: `Failing: ${problems}.` }
    : { level: 'warning', text: `Serving, but degraded: ${problems}.` };
}
