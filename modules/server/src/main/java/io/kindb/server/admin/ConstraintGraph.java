package io.kindb.server.admin;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.Table;
import io.kindb.sql.ddl.CatalogConstraint;
import io.kindb.sql.ddl.CatalogRelation;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import org.eclipse.elk.alg.layered.options.LayeredOptions;
import org.eclipse.elk.core.RecursiveGraphLayoutEngine;
import org.eclipse.elk.core.options.Direction;
import org.eclipse.elk.core.util.BasicProgressMonitor;
import org.eclipse.elk.core.util.ElkUtil;
import org.eclipse.elk.graph.ElkEdge;
import org.eclipse.elk.graph.ElkNode;
import org.eclipse.elk.graph.util.ElkGraphUtil;

/**
 * The tables and foreign keys of a catalog version, laid out in pixels by the Eclipse Layout
 * Kernel. Parents are left of their children, and lines run around the boxes.
 *
 * @param tooLarge if true, the lists are empty
 */
record ConstraintGraph(
    long catalogVersion,
    boolean tooLarge,
    double width,
    double height,
    List<Box> tables,
    List<Arrow> foreignKeys) {
  /** A larger graph would be illegible, and its layout would take seconds of a node's time. */
  private static final int MAX_ELEMENT_COUNT = 1_000;

  /** That of the page's monospaced font. */
  private static final double CHARACTER_WIDTH = 8;

  private static final double BOX_PADDING = 20;
  private static final double MIN_BOX_HEIGHT = 28;
  private static final double LINE_SPACING = 8;

  record Box(String name, double x, double y, double width, double height) {}

  record Point(double x, double y) {}

  /** {@code points} lead from the parent to the child. */
  record Arrow(
      String name,
      ReferentialAction onDelete,
      ReferentialAction onUpdate,
      boolean validated,
      List<Point> points) {}

  static ConstraintGraph computeLayout(Catalog catalog) {
    List<Table> tables = CatalogRelation.streamTables(catalog).toList();
    if (tables.size() + catalog.foreignKeys().size() > MAX_ELEMENT_COUNT) {
      return new ConstraintGraph(catalog.version(), true, 0, 0, List.of(), List.of());
    }
    ElkNode graph = ElkGraphUtil.createGraph();
    graph.setProperty(LayeredOptions.DIRECTION, Direction.RIGHT);
    graph.setProperty(LayeredOptions.SPACING_EDGE_EDGE, LINE_SPACING);
    graph.setProperty(LayeredOptions.SPACING_EDGE_NODE_BETWEEN_LAYERS, BOX_PADDING);
    var nodesByTableId = new HashMap<Integer, ElkNode>();
    tables.forEach(
        table ->
            nodesByTableId.put(
                table.id(), addNode(graph, TableLabels.formatLabel(catalog, table))));
    var edgesByKey = new LinkedHashMap<ForeignKey, ElkEdge>();
    for (CatalogConstraint constraint : CatalogConstraint.streamConstraints(catalog).toList()) {
      if (constraint
          instanceof CatalogConstraint.OfForeignKey(Table child, ForeignKey key, Table parent)) {
        edgesByKey.put(
            key,
            ElkGraphUtil.createSimpleEdge(
                nodesByTableId.get(parent.id()), nodesByTableId.get(child.id())));
      }
    }
    for (ElkNode node : graph.getChildren()) {
      int lineCount = Math.max(node.getIncomingEdges().size(), node.getOutgoingEdges().size());
      node.setHeight(Math.max(MIN_BOX_HEIGHT, (lineCount + 1) * (LINE_SPACING + 2)));
    }
    new RecursiveGraphLayoutEngine().layout(graph, new BasicProgressMonitor());
    return new ConstraintGraph(
        catalog.version(),
        false,
        graph.getWidth(),
        graph.getHeight(),
        graph.getChildren().stream().map(ConstraintGraph::createBox).toList(),
        edgesByKey.entrySet().stream()
            .map(entry -> createArrow(entry.getKey(), entry.getValue()))
            .toList());
  }

  private static ElkNode addNode(ElkNode graph, String tableName) {
    ElkNode node = ElkGraphUtil.createNode(graph);
    node.setIdentifier(tableName);
    // Characters of East Asian scripts are twice as wide.
    int columnCount = tableName.codePoints().map(character -> character < 0x1100 ? 1 : 2).sum();
    node.setWidth(columnCount * CHARACTER_WIDTH + BOX_PADDING);
    return node;
  }

  private static Box createBox(ElkNode node) {
    return new Box(
        node.getIdentifier(), node.getX(), node.getY(), node.getWidth(), node.getHeight());
  }

  private static Arrow createArrow(ForeignKey key, ElkEdge edge) {
    List<Point> points =
        ElkUtil.createVectorChain(edge.getSections().getFirst()).stream()
            .map(vector -> new Point(vector.x, vector.y))
            .toList();
    return new Arrow(key.name(), key.onDelete(), key.onUpdate(), key.validated(), points);
  }
}
