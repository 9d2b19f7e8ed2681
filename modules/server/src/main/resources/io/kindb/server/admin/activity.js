import { createCode, createElement, createTable, createText, formatValue } from './elements.js';

const MAX_WAIT_COUNT = 8;

function formatAge({ stateAgeMillis }) {
  return `${Math.round(stateAgeMillis / 1000)} s`;
}

/** Returns the statements that have run for `minAgeMillis`, the oldest first. */
export function listOldStatements(load, minAgeMillis) {
  return (load?.sessions ?? [])
    .filter((session) => session.state === 'active' && session.stateAgeMillis >= minAgeMillis)
    .toSorted((left, right) => right.stateAgeMillis - left.stateAgeMillis);
}

/** Follows the chain of waits from `waiter`, and returns the process id at its end, if it waits. */
export function findRootBlockerId(waiter, { sessions }) {
  const visitedIds = new Set([waiter.processId]);
  let rootId;
  for (let nextId = waiter.blockerProcessIds[0]; nextId !== undefined && !visitedIds.has(nextId);) {
    rootId = nextId;
    visitedIds.add(rootId);
    nextId = sessions.find((session) => session.processId === rootId)?.blockerProcessIds[0];
  }
  return rootId;
}

function describeSession({ processId, userName, applicationName, nodeId }) {
  return `pid ${processId} (${[userName && `role ${userName}`, applicationName && `application ${applicationName}`, `node ${nodeId}`].filter(Boolean).join(', ')})`;
}

function drawBlocker(waiter, load) {
  const processId = findRootBlockerId(waiter, load);
  const blocker = load.sessions.find((session) => session.processId === processId);
  if (blocker === undefined) {
    return processId === undefined ? createText('note', 'no session') : createText('warning', `pid ${processId}`);
  }
  return createElement('div', {}, [
    createText('warning wrapped', `${describeSession(blocker)}, ${blocker.state} for ${formatAge(blocker)}`),
    createCode(blocker.query),
    createElement('div', {}, [createText('note wrapped', `pg_terminate_backend(${processId}) ends it.`)]),
  ]);
}

export function drawWaits({ load }) {
  if (load === null) {
    return createText('warning', 'Unknown: the nodes did not answer.');
  }
  const statements = listOldStatements(load, 1000);
  if (statements.length === 0) {
    return createText('note', 'None.');
  }
  const rows = statements.slice(0, MAX_WAIT_COUNT).map((session) => [
    formatAge(session), createCode(session.query), drawBlocker(session, load), createText('wrapped', describeSession(session)),
  ]);
  const omittedCount = statements.length - rows.length;
  return createElement('div', {}, [
    createTable(['Age', 'Statement', 'Blocked by', 'Session'], rows),
    omittedCount > 0 ? createText('note', `and at least ${omittedCount} newer`) : '',
  ]);
}

export function drawQueries({ load }) {
  if (load === null) {
    return createText('warning', 'Unknown: the nodes did not answer.');
  }
  if (load.queries.length === 0) {
    return createText('note', 'None.');
  }
  return createTable(
    ['Running at once', 'Statement', 'Calls/s', 'Mean', 'Failures', 'Database'],
    load.queries.map(({ database, query, lastSqlState, rates }) => [
      rates.concurrency.toFixed(2),
      createCode(query),
      formatValue(rates.callsPerSecond),
      `${formatValue(1000 * rates.concurrency / rates.callsPerSecond)} ms`,
      rates.errorsPerSecond === 0
        ? createText('note', 'none')
        : createText('error', `${formatValue(100 * rates.errorsPerSecond / rates.callsPerSecond)}%, SQLSTATE ${lastSqlState}`),
      database,
    ]),
  );
}
