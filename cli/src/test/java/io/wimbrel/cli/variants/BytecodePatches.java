package io.wimbrel.cli.variants;

import static java.util.Objects.requireNonNull;

import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.health.HostState;
import io.wimbrel.metadata.repair.ShardRepairService;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.scheduler.SchedulerRpcs;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Defines modified copies of production classes, before the JVM loads the originals. */
public final class BytecodePatches {
  private static volatile BinaryOperator<Object> argumentFilter = (_, argument) -> argument;

  private BytecodePatches() {}

  /** Called by patched methods. */
  public static Object applyArgumentFilter(Object receiver, Object argument) {
    return argumentFilter.apply(receiver, argument);
  }

  /** Replaces the method's first argument with filter(this, argument). At most once per process. */
  static void filterArgument(String className, String methodName, BinaryOperator<Object> filter) {
    argumentFilter = filter;
    ClassDesc object = ConstantDescs.CD_Object;
    patchMethod(
        className,
        methodName,
        method ->
            new CodeTransform() {
              @Override
              public void atStart(CodeBuilder code) {
                code.aload(0)
                    .aload(1)
                    .invokestatic(
                        ClassDesc.of(BytecodePatches.class.getName()),
                        "applyArgumentFilter",
                        MethodTypeDesc.of(object, object, object))
                    .checkcast(method.methodTypeSymbol().parameterType(0))
                    .astore(1);
              }

              @Override
              public void accept(CodeBuilder code, CodeElement element) {
                code.with(element);
              }
            });
  }

  static void forceTrueResult(String className, String methodName) {
    patchMethod(
        className,
        methodName,
        _ ->
            (code, element) -> {
              if (element instanceof ReturnInstruction) {
                code.pop().iconst_1();
              }
              code.with(element);
            });
  }

  static void replaceConstant(String className, String methodName, int oldValue, int newValue) {
    patchMethod(
        className,
        methodName,
        _ ->
            (code, element) -> {
              if (element instanceof ConstantInstruction constant
                  && constant.constantValue().equals(oldValue)) {
                code.loadConstant(newValue);
              } else if (element instanceof ConstantInstruction constant
                  && constant.constantValue().equals((long) oldValue)) {
                code.loadConstant((long) newValue);
              } else {
                code.with(element);
              }
            });
  }

  private static void patchMethod(
      String className, String methodName, Function<MethodModel, CodeTransform> patch) {
    ClassLoader loader = BytecodePatches.class.getClassLoader();
    try (InputStream input = loader.getResourceAsStream(className.replace('.', '/') + ".class")) {
      // The default resolver would load the original class.
      ClassFile classFile =
          ClassFile.of(
              ClassFile.ClassHierarchyResolverOption.of(
                  ClassHierarchyResolver.ofResourceParsing(loader)));
      ClassModel original = classFile.parse(requireNonNull(input, className).readAllBytes());
      Predicate<MethodModel> isTarget = method -> method.methodName().equalsString(methodName);
      MethodModel target =
          original.methods().stream()
              .filter(isTarget)
              .findFirst()
              .orElseThrow(() -> new NoSuchMethodException(className + "." + methodName));
      byte[] patched =
          classFile.transformClass(
              original, ClassTransform.transformingMethodBodies(isTarget, patch.apply(target)));
      MethodHandles.privateLookupIn(findPackageMember(className), MethodHandles.lookup())
          .defineClass(patched);
    } catch (IOException | ReflectiveOperationException e) {
      throw new IllegalStateException("cannot patch " + className + "." + methodName, e);
    }
  }

  /** Defining a class requires a lookup on another class of its package. */
  private static Class<?> findPackageMember(String className) {
    return Stream.of(
            ErasureScheme.class,
            Endpoint.class,
            HostState.class,
            ShardRepairService.class,
            SchedulerRpcs.class)
        .filter(member -> className.startsWith(member.getPackageName() + "."))
        .findFirst()
        .orElseThrow();
  }
}
