package io.kindb.storage.memory;

import org.jspecify.annotations.Nullable;

/**
 * Finds the page of a key in one group. Its two levels, blocks and their pages, are the inner nodes
 * of a B+ tree. The first page starts with the group, so every key has a page unless there is none.
 */
final class PageDirectory {
  private static final int MAX_BLOCK_PAGE_COUNT = 64;

  private final FenceArray<FenceArray<Page>> blocks = new FenceArray<>();

  @Nullable Page findPage(byte[] key) {
    if (blocks.getCount() == 0) {
      return null;
    }
    FenceArray<Page> block = blocks.getValue(blocks.findFloor(key));
    return block.getValue(block.findFloor(key));
  }

  void addPage(Page page) {
    if (blocks.getCount() == 0) {
      blocks.insert(0, page.lowerKey, new FenceArray<>());
      blocks.getValue(0).insert(0, page.lowerKey, page);
      return;
    }
    int blockIndex = blocks.findFloor(page.lowerKey);
    FenceArray<Page> block = blocks.getValue(blockIndex);
    block.insert(block.findFloor(page.lowerKey) + 1, page.lowerKey, page);
    if (block.getCount() == MAX_BLOCK_PAGE_COUNT) {
      var right = new FenceArray<Page>();
      block.moveEntries(MAX_BLOCK_PAGE_COUNT / 2, right);
      blocks.insert(blockIndex + 1, right.getKey(0), right);
    }
  }

  /** The first page may be removed only as the last one. */
  void removePage(Page page) {
    int blockIndex = blocks.findFloor(page.lowerKey);
    FenceArray<Page> block = blocks.getValue(blockIndex);
    block.remove(block.findFloor(page.lowerKey));
    if (blockIndex > 0
        && blocks.getValue(blockIndex - 1).getCount() + block.getCount()
            <= MAX_BLOCK_PAGE_COUNT / 2) {
      block.moveEntries(0, blocks.getValue(blockIndex - 1));
    }
    if (block.getCount() == 0) {
      blocks.remove(blockIndex);
    } else {
      blocks.setKey(blockIndex, block.getKey(0));
    }
  }
}
