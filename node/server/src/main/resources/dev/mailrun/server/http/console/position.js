// Remembers for each entry of the browser's history how far its view was loaded and scrolled.

const MAX_POSITION_COUNT = 100;
const USER_SCROLL_EVENTS = ['wheel', 'touchmove', 'keydown', 'pointerdown'];

const positionsById = new Map();
let current = null;

class Position {
  pageCount = 1;
  scrollY = 0;
  /** False while the page is too short for `scrollY`, as before its content has loaded. */
  isRestored = false;

  restoreScroll() {
    if (this === current && !this.isRestored) {
      scrollTo(0, this.scrollY);
      this.isRestored = Math.abs(scrollY - this.scrollY) < 1;
    }
  }
}

/** Saves the scroll offset of the view that ends, and returns the position of the present entry. */
export function enterPosition() {
  if (current?.isRestored) {
    Object.assign(current, {scrollY, isRestored: false});
  }
  if (!positionsById.has(history.state)) {
    history.replaceState(Math.random(), '');
    positionsById.set(history.state, new Position());
  }
  if (positionsById.size > MAX_POSITION_COUNT) {
    positionsById.delete(positionsById.keys().next().value);
  }
  current = positionsById.get(history.state);
  return current;
}

// The browser would restore the offset before the content has loaded.
history.scrollRestoration = 'manual';
for (const type of USER_SCROLL_EVENTS) {
  addEventListener(type, () => current && (current.isRestored = true), {passive: true});
}
