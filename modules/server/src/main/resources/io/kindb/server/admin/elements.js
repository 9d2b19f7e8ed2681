// Names and keys are users' text. They enter the page only as text nodes and attribute values.

function fillElement(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  children.forEach((child) => element.append(child));
  return element;
}

export function createElement(tag, attributes = {}, children = []) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, children = []) {
  return fillElement(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);
}

export function createTable(headings, rows) {
  // A narrow screen shows each row as a block, and the heading beside each cell.
  const createRow = (tag, cells) =>
    createElement('tr', {}, cells.map((cell, index) => createElement(tag, { 'data-heading': headings[index] }, [cell])));
  return createElement('table', {}, [createRow('th', headings), ...rows.map((cells) => createRow('td', cells))]);
}

export function createText(className, text) {
  return createElement('span', { class: className }, [text]);
}

export function createCode(text) {
  return createElement('code', { class: 'wrapped', title: text }, [text]);
}

export function formatValue(value) {
  return value.toLocaleString(undefined, { maximumSignificantDigits: 3 });
}
