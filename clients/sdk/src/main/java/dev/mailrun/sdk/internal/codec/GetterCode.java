package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.databind.util.ClassUtil;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * What the result of a getter depends on, according to its bytecode and that of the methods outside
 * the JDK that it calls. Calling a getter cannot show that, and may change its object.
 */
final class GetterCode {
  private static final int MAX_METHOD_COUNT = 256;

  /** Both patterns match an owner, a dot, a name and a descriptor. */
  private static final Pattern NONDETERMINISTIC_METHOD =
      Pattern.compile(
          ".*\\.(now|currentTimeMillis|nanoTime|random|randomUUID)\\(.*"
              + "|java/util/function/\\w*Supplier\\..*"
              + "|java/time/(Clock|InstantSource)\\..*"
              + "|java/util/((Date|GregorianCalendar)\\.<init>\\(\\)|Calendar\\.getInstance).*"
              + "|java/[^.]*Random[^.]*\\..*");

  private static final Pattern WRAPPING_METHOD =
      Pattern.compile(
          "(java|com/google/common/collect)/[^.]*\\.(copyOf|unmodifiable\\w+|stream|toList)\\(.*"
              + "|java/util/(Optional\\.of\\w*|\\w*(List|Set|Map|Deque)\\.<init>)\\(.*"
              + "|java/lang/\\w+\\.valueOf\\(.\\).*"
              + "|.*\\.clone\\(\\).*");

  private record Call(String owner, String name, String descriptor, boolean isVirtual) {
    boolean matches(Pattern pattern) {
      return pattern.matcher(owner + "." + name + descriptor).matches();
    }
  }

  private record FieldRead(String owner, String name) {}

  private final Class<?> beanClass;
  private final List<Call> calls = new ArrayList<>();
  private final Set<FieldRead> fieldReads = new HashSet<>();
  private boolean isComplete = true;
  private boolean isNondeterministic;
  private boolean callsAbstractMethod;
  private boolean mayPassBean;

  /** Whether the getter does more than wrap or copy a field. */
  private boolean computesResult;

  private GetterCode(Class<?> beanClass) {
    this.beanClass = beanClass;
  }

  static GetterCode analyzeGetter(Class<?> beanClass, Method getter) {
    var code = new GetterCode(beanClass);
    code.calls.add(
        new Call(
            Type.getInternalName(beanClass),
            getter.getName(),
            Type.getMethodDescriptor(getter),
            true));
    for (int index = 0; index < code.calls.size(); index++) {
      try {
        code.readCallee(code.calls.get(index));
      } catch (IOException | ClassNotFoundException | LinkageError | RuntimeException e) {
        // A generated class has no class file, and ASM refuses a construct of a later Java.
        code.isComplete = false;
      }
    }
    return code;
  }

  /** Returns whether the getter gets a result from an abstract method, which may read a clock. */
  boolean callsAbstractMethod() {
    return callsAbstractMethod;
  }

  /** Returns whether a parameter of such a method can hold the getter's object. */
  boolean mayPassBean() {
    return mayPassBean;
  }

  /** Returns whether the getter reads a clock or a random number. */
  boolean isNondeterministic() {
    return isNondeterministic;
  }

  boolean mayReadField(Field field) {
    return !isComplete || readsField(field);
  }

  /** Returns whether the getter returns just {@code field}, or a view or copy of it. */
  boolean returnsField(Field field) {
    return isComplete && !computesResult && fieldReads.size() == 1 && readsField(field);
  }

  private boolean readsField(Field field) {
    return listSupertypes(beanClass).stream()
        .filter(field.getDeclaringClass()::isAssignableFrom)
        .anyMatch(
            owner ->
                fieldReads.contains(new FieldRead(Type.getInternalName(owner), field.getName())));
  }

  private void readCallee(Call call) throws IOException, ClassNotFoundException {
    Class<?> owner =
        Class.forName(call.owner().replace('/', '.'), false, beanClass.getClassLoader());
    Class<?> receiver = call.isVirtual() && owner.isAssignableFrom(beanClass) ? beanClass : owner;
    var visitor = new CodeVisitor();
    for (Class<?> type : listSupertypes(receiver)) {
      if (!visitor.hasCode && !ClassUtil.isJDKClass(type)) {
        readMethod(type, call, visitor);
      }
    }
    if (visitor.isDeclared && !visitor.hasCode && !call.descriptor().endsWith(")V")) {
      callsAbstractMethod = true;
      List<Type> parameterTypes = List.of(Type.getArgumentTypes(call.descriptor()));
      mayPassBean |=
          parameterTypes.contains(Type.getType(Object.class))
              || listSupertypes(beanClass).stream()
                  .map(Type::getType)
                  .anyMatch(parameterTypes::contains);
    }
    // The methods of a view are called only after the getter has returned.
    if (call.name().equals("<init>") && SetterlessProperties.isContainer(owner)) {
      isComplete = false;
    }
  }

  /** Returns {@code type} and its superclasses, and then their interfaces. */
  private static List<Class<?>> listSupertypes(Class<?> type) {
    List<Class<?>> types = new ArrayList<>(ClassUtil.findRawSuperTypes(type, null, true));
    types.sort(Comparator.comparing(Class::isInterface));
    return types;
  }

  private static void readMethod(Class<?> type, Call call, MethodVisitor visitor)
      throws IOException {
    byte[] classFile;
    try (InputStream stream =
        type.getResourceAsStream("/" + Type.getInternalName(type) + ".class")) {
      if (stream == null) {
        throw new IOException("no class file for " + type.getName());
      }
      classFile = stream.readAllBytes();
    }
    // ASM refuses a later major version, even if it knows every construct in the file.
    ByteBuffer.wrap(classFile).putShort(6, (short) Opcodes.V21);
    var selector =
        new ClassVisitor(Opcodes.ASM9) {
          @Override
          public @Nullable MethodVisitor visitMethod(
              int access, String name, String descriptor, String signature, String[] exceptions) {
            return name.equals(call.name()) && descriptor.equals(call.descriptor())
                ? visitor
                : null;
          }
        };
    new ClassReader(classFile).accept(selector, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
  }

  private void addCall(Call call) {
    isNondeterministic |= call.matches(NONDETERMINISTIC_METHOD);
    if (call.owner().startsWith("java/") || call.owner().startsWith("[") || calls.contains(call)) {
      return;
    }
    if (calls.size() < MAX_METHOD_COUNT) {
      calls.add(call);
    } else {
      isComplete = false;
    }
  }

  private final class CodeVisitor extends MethodVisitor {
    private boolean isDeclared;
    private boolean hasCode;

    CodeVisitor() {
      super(Opcodes.ASM9);
    }

    @Override
    public void visitEnd() {
      isDeclared = true;
    }

    @Override
    public void visitCode() {
      hasCode = true;
    }

    @Override
    public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
      if (opcode == Opcodes.GETFIELD) {
        fieldReads.add(new FieldRead(owner, name));
      } else {
        computesResult = true;
      }
    }

    @Override
    public void visitMethodInsn(
        int opcode, String owner, String name, String descriptor, boolean isInterface) {
      boolean isVirtual = opcode == Opcodes.INVOKEVIRTUAL || opcode == Opcodes.INVOKEINTERFACE;
      var call = new Call(owner, name, descriptor, isVirtual);
      if (!call.matches(WRAPPING_METHOD)) {
        computesResult = true;
        addCall(call);
      }
    }

    /** The arguments include the body of a lambda, or the target of a method reference. */
    @Override
    public void visitInvokeDynamicInsn(
        String name, String descriptor, Handle bootstrap, Object... arguments) {
      computesResult = true;
      for (Object argument : arguments) {
        if (argument instanceof Handle handle && handle.getTag() >= Opcodes.H_INVOKEVIRTUAL) {
          boolean isVirtual =
              handle.getTag() == Opcodes.H_INVOKEVIRTUAL
                  || handle.getTag() == Opcodes.H_INVOKEINTERFACE;
          addCall(new Call(handle.getOwner(), handle.getName(), handle.getDesc(), isVirtual));
        }
      }
    }

    @Override
    public void visitInsn(int opcode) {
      computesResult |=
          (opcode < Opcodes.IRETURN || opcode > Opcodes.ARETURN) && opcode != Opcodes.DUP;
    }

    @Override
    public void visitJumpInsn(int opcode, Label label) {
      computesResult = true;
    }
  }
}
