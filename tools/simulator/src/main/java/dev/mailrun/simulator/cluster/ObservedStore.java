package dev.mailrun.simulator.cluster;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.storage.StateStore;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Shows a checker the very snapshots from which a node exports its backups. */
final class ObservedStore {
  private interface Interceptor {
    @Nullable Object onReturn(String methodName, Object[] arguments, @Nullable Object result);
  }

  private ObservedStore() {}

  /** The listener of {@code backups} gets {@code snapshot} if that is restricted to some slots. */
  @SuppressWarnings("unchecked")
  static StateStore.Snapshot wrapSnapshot(StateStore.Snapshot snapshot, NodeBackups backups) {
    var isRestricted = new AtomicBoolean();
    return createProxy(
        StateStore.Snapshot.class,
        snapshot,
        (methodName, arguments, result) -> {
          if (methodName.equals("restrictTo")) {
            backups.snapshotListener().accept(snapshot, (List<SlotRange>) arguments[0]);
            isRestricted.set(true);
          } else if (isRestricted.get()
              && !methodName.equals("close")
              && backups.failsReads().getAsBoolean()) {
            if (result instanceof KeyValueReader.Cursor cursor) {
              cursor.close();
            }
            throw new IllegalStateException("injected failure of a read");
          }
          return result;
        });
  }

  private static <T> T createProxy(Class<T> type, T target, Interceptor interceptor) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              try {
                return interceptor.onReturn(
                    method.getName(), arguments, method.invoke(target, arguments));
              } catch (InvocationTargetException e) {
                throw e.getTargetException();
              }
            }));
  }
}
