package io.kindb.control.stream;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import it.unimi.dsi.fastutil.ints.AbstractIntList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/**
 * Lists of integers in one temporary file, behind a direct-mapped cache of its pages. The file is
 * not created while all pages fit in the cache.
 */
final class PagedLists {
  static final int CACHE_BYTES = 8 << 20;

  private static final int PAGE_BYTES = 1 << 10;
  private static final int INTS_PER_PAGE = PAGE_BYTES / Integer.BYTES;
  private static final int FRAME_COUNT = CACHE_BYTES / PAGE_BYTES;

  private static final class Frame {
    ByteBuffer content = ByteBuffer.allocate(PAGE_BYTES);
    int pageNumber;
    boolean isDirty;

    Frame(int pageNumber) {
      this.pageNumber = pageNumber;
    }
  }

  /** It grows and shrinks only at its end. */
  private final class PagedList extends AbstractIntList {
    private final IntArrayList pageNumbers = new IntArrayList();
    private int size;

    @Override
    public int size() {
      return size;
    }

    /** New elements are zero unless the list has had them before. */
    @Override
    public void size(int newSize) {
      if (newSize < 0) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "sorting a transaction of the replication stream needs a list of more than %d elements"
                .formatted(Integer.MAX_VALUE));
      }
      while ((long) pageNumbers.size() * INTS_PER_PAGE < newSize) {
        pageNumbers.add(allocatePage());
      }
      size = newSize;
    }

    @Override
    public boolean add(int value) {
      size(size + 1);
      set(size - 1, value);
      return true;
    }

    @Override
    public int getInt(int index) {
      return getFrame(index).content.getInt(index % INTS_PER_PAGE * Integer.BYTES);
    }

    @Override
    public int set(int index, int value) {
      Frame frame = getFrame(index);
      int offset = index % INTS_PER_PAGE * Integer.BYTES;
      int oldValue = frame.content.getInt(offset);
      frame.content.putInt(offset, value);
      frame.isDirty = true;
      return oldValue;
    }

    private Frame getFrame(int index) {
      return loadPage(pageNumbers.getInt(Objects.checkIndex(index, size) / INTS_PER_PAGE));
    }
  }

  private final TemporaryFile file;
  private final List<Frame> frames = new ArrayList<>();
  private final BitSet writtenPageNumbers = new BitSet();
  private int pageCount;

  /** The lists may be used only in operations of {@code file}. */
  PagedLists(TemporaryFile file) {
    this.file = file;
  }

  IntList createList() {
    return new PagedList();
  }

  private int allocatePage() {
    if (pageCount < FRAME_COUNT) {
      frames.add(new Frame(pageCount));
    }
    return pageCount++;
  }

  private Frame loadPage(int pageNumber) {
    Frame frame = frames.get(pageNumber % FRAME_COUNT);
    if (frame.pageNumber != pageNumber) {
      if (frame.isDirty) {
        file.writeBytes((long) frame.pageNumber * PAGE_BYTES, frame.content.array(), PAGE_BYTES);
        writtenPageNumbers.set(frame.pageNumber);
        frame.isDirty = false;
      }
      if (writtenPageNumbers.get(pageNumber)) {
        frame.content = ByteBuffer.wrap(file.readBytes((long) pageNumber * PAGE_BYTES, PAGE_BYTES));
      } else {
        Arrays.fill(frame.content.array(), (byte) 0);
      }
      frame.pageNumber = pageNumber;
    }
    return frame;
  }
}
